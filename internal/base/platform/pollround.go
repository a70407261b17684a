package platform

// PollWaiter is a Runtime in which runnable tasks delay those that wait for the network.
type PollWaiter interface {
	// WaitForPoll waits as long as a task whose socket has just received a packet. That is no time while a
	// processor is idle. It returns the number of processors.
	WaitForPoll() (processorCount int)
}
