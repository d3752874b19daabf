//! Links over loopback TCP.
