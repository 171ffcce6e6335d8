//! State and requests from earlier releases.

mod earlier_programs;
mod upgrade;
mod variants;
