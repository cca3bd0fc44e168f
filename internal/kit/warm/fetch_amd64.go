package warm

// fetch asks for each cache line of a range. The instruction never faults, whatever the address.
func fetch(address, size uintptr)
