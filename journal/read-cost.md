# The cost of a single-blob read
