package warm

// fetch asks for each cache line of a range. The instruction never faults, whatever the address.
// It must be the one for the first-level cache: an EPYC drops most requests for the second (journal/decisions/280).
func fetch(address, size uintptr)
