# Short turns, and a crowd in slices

A node batches for the shortest time that leaves its core thread a quarter idle, and writes to a crowd in slices behind votes and acknowledgements.
Small writes go from the TLS engine straight to the socket, and a tick visits only the sessions that are due.
