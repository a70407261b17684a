# The append path above the storage
