//! Crashes, damage and errors of the device.

mod bit_flip;
mod crash;
pub mod damage;
mod deleted_files;
pub mod device_errors;
mod mutation;
