//! Loads the gateway's TLS certificate.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::pem::{self, PemObject as _};
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{self, ServerConfig};

#[derive(Debug, thiserror::Error)]
pub enum TlsError {
    #[error("cannot read {}: {cause}", path.display())]
    Io {
        path: PathBuf,
        cause: std::io::Error,
    },
    /// It quotes nothing, since the file may hold a key.
    #[error("{} has no valid PEM {item}", path.display())]
    Pem { path: PathBuf, item: &'static str },
    #[error("cannot use the TLS certificate with this key: {0}")]
    Certificate(rustls::Error),
}

pub fn load_tls_acceptor(chain_path: &Path, key_path: &Path) -> Result<TlsAcceptor, TlsError> {
    let chain =
        read_chain(chain_path).map_err(|it| convert_error(it, chain_path, "certificate"))?;
    let key = PrivateKeyDer::from_pem_file(key_path)
        .map_err(|it| convert_error(it, key_path, "private key"))?;
    let provider = rustls::crypto::aws_lc_rs::default_provider();
    let builder = ServerConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()
        .map_err(TlsError::Certificate)?
        .with_no_client_auth();
    let mut config = builder
        .with_single_cert(chain, key)
        .map_err(TlsError::Certificate)?;
    config.alpn_protocols = vec![b"http/1.1".to_vec(), b"http/1.0".to_vec()];
    Ok(Arc::new(config).into())
}

fn read_chain(path: &Path) -> Result<Vec<CertificateDer<'static>>, pem::Error> {
    let chain: Vec<_> = CertificateDer::pem_file_iter(path)?.collect::<Result<_, _>>()?;
    (!chain.is_empty())
        .then_some(chain)
        .ok_or(pem::Error::NoItemsFound)
}

fn convert_error(error: pem::Error, path: &Path, item: &'static str) -> TlsError {
    let path = path.to_owned();
    match error {
        pem::Error::Io(cause) => TlsError::Io { path, cause },
        _ => TlsError::Pem { path, item },
    }
}
