//! Storage under faults.
