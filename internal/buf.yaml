# The private formats: what nodes write to their logs and disks, and say only to each other.
# A package keeps its messages beside it, as internal/base does in internal/base/basepb.
# The public API is in ../proto.
version: v2
