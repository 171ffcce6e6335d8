mod csv_import;
mod export;
mod pacs_import;
mod support;
