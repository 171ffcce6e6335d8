mod backup;
mod bit_flip;
mod crash;
mod execution;
mod format;
mod maintenance;
mod script;
mod verify;
