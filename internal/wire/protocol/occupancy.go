package protocol

// NewOccupancyQuery returns the only query that a request of TypeOccupancy may have. Its result
// is empty unless an object lies below directory, and then one entry that has only the query's Name.
func NewOccupancyQuery(directory string) Query {
	return Query{Kind: QueryObjects, Name: directory + "/", Limit: 1, IsOccupancy: true}
}
