# The cost of the links
