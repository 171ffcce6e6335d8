mod evidence;
mod liveness;
mod observer;
mod rules;
