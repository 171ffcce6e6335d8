//! Single payments, their customer details and their receipts.

mod customer_details;
mod example_client;
mod instant_payments;
mod receipts;
mod transfers;
