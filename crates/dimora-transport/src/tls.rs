//! TLS 1.3 in which each side presents a raw Ed25519 public key (RFC 7250).
//!
//! The key that signs requests and votes also signs handshakes. The two cannot be confused: a
//! handshake signs at least 130 bytes, and every other signature covers a 32-byte digest.
//! Session resumption is disabled, so every connection proves possession of the key.

use std::sync::{Arc, LazyLock};
use std::{fmt, io};

use dimora_types::{PublicKey, SecretKey, Signature};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::CryptoProvider;
use rustls::crypto::aws_lc_rs::{default_provider, kx_group};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::{CertifiedKey, Signer, SigningKey};
use rustls::version::TLS13;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, OtherError,
    PeerIncompatible, ServerConfig, SignatureAlgorithm, SignatureScheme,
};

use crate::hello::Channel;

/// The DER prefix of an Ed25519 SubjectPublicKeyInfo (RFC 8410). The 32 key bytes follow it.
const KEY_INFO_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

/// The ALPN name that a node offers, so that the acceptor can serve it first. It is never selected.
pub(crate) const PEER_PROTOCOL: &[u8] = b"dimora-peer";

/// A client computes a key share for the first group and for the first classical one. By default
/// the latter is P-384, which costs more than the rest of the key exchange and is never selected.
static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    let kx_groups = vec![
        kx_group::X25519MLKEM768,
        kx_group::X25519,
        kx_group::SECP256R1,
    ];
    Arc::new(CryptoProvider {
        kx_groups,
        ..default_provider()
    })
});

/// Proves possession of a key in the TLS handshake. The key may be in a hardware module.
pub trait HandshakeSigner: Send + Sync + 'static {
    fn public_key(&self) -> PublicKey;

    /// Returns the Ed25519 signature of `message`. It runs on the task that connects.
    fn sign_handshake(&self, message: &[u8]) -> io::Result<Signature>;
}

impl HandshakeSigner for SecretKey {
    fn public_key(&self) -> PublicKey {
        SecretKey::public_key(self)
    }

    fn sign_handshake(&self, message: &[u8]) -> io::Result<Signature> {
        Ok(self.sign_bytes(message))
    }
}

pub(crate) fn build_client_config(
    signer: Arc<dyn HandshakeSigner>,
    server_key: PublicKey,
    channel: Channel,
) -> Arc<ClientConfig> {
    let resolver = AlwaysResolvesClientRawPublicKeys::new(build_identity(signer));
    let mut config = ClientConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&TLS13])
        .expect("the provider supports TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(PinnedServerKey(server_key)))
        .with_client_cert_resolver(Arc::new(resolver));
    config.resumption = Resumption::disabled();
    config.enable_sni = false;
    if channel != Channel::Client {
        config.alpn_protocols.push(PEER_PROTOCOL.to_vec());
    }
    Arc::new(config)
}

pub(crate) fn build_server_config(signer: Arc<dyn HandshakeSigner>) -> Arc<ServerConfig> {
    let resolver = AlwaysResolvesServerRawPublicKeys::new(build_identity(signer));
    let mut config = ServerConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&TLS13])
        .expect("the provider supports TLS 1.3")
        .with_client_cert_verifier(Arc::new(AnyClientKey))
        .with_cert_resolver(Arc::new(resolver));
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    Arc::new(config)
}

fn build_identity(signer: Arc<dyn HandshakeSigner>) -> Arc<CertifiedKey> {
    let key_info = [KEY_INFO_PREFIX, &signer.public_key().0].concat();
    Arc::new(CertifiedKey::new(
        vec![key_info.into()],
        Arc::new(SignerAdapter(signer)),
    ))
}

pub(crate) fn parse_key(key_info: &[u8]) -> Result<PublicKey, Error> {
    let key_bytes = key_info
        .strip_prefix(KEY_INFO_PREFIX)
        .and_then(|key| key.try_into().ok());
    key_bytes
        .map(PublicKey)
        .ok_or(CertificateError::BadEncoding.into())
}

fn verify_handshake_signature(
    message: &[u8],
    key_info: &[u8],
    signature: &DigitallySignedStruct,
) -> Result<HandshakeSignatureValid, Error> {
    let algorithms = &PROVIDER.signature_verification_algorithms;
    let key_info = key_info.into();
    rustls::crypto::verify_tls13_signature_with_raw_key(message, &key_info, signature, algorithms)
}

#[derive(Clone)]
struct SignerAdapter(Arc<dyn HandshakeSigner>);

impl fmt::Debug for SignerAdapter {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SignerAdapter({:?})", self.0.public_key())
    }
}

impl SigningKey for SignerAdapter {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn Signer>> {
        offered
            .contains(&self.scheme())
            .then(|| Box::new(self.clone()) as Box<dyn Signer>)
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        SignatureAlgorithm::ED25519
    }
}

impl Signer for SignerAdapter {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, Error> {
        match self.0.sign_handshake(message) {
            Ok(signature) => Ok(signature.0.to_vec()),
            Err(error) => Err(Error::General(format!(
                "cannot sign the handshake: {error}"
            ))),
        }
    }

    fn scheme(&self) -> SignatureScheme {
        SignatureScheme::ED25519
    }
}

#[derive(Debug, thiserror::Error)]
#[error("expected key {expected}, received {actual}")]
pub(crate) struct KeyMismatch {
    pub expected: PublicKey,
    pub actual: PublicKey,
}

impl KeyMismatch {
    /// Extracts the verifier's error from the layers that rustls and tokio-rustls add.
    pub fn find_in(error: &io::Error) -> Option<&Self> {
        match error.get_ref()?.downcast_ref()? {
            Error::InvalidCertificate(CertificateError::Other(other)) => other.0.downcast_ref(),
            _ => None,
        }
    }
}

/// Implements the methods that the client's and the server's verifier have in common.
macro_rules! implement_signature_checks {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _key_info: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key_info: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_handshake_signature(message, key_info, signature)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

#[derive(Debug)]
struct PinnedServerKey(PublicKey);

impl ServerCertVerifier for PinnedServerKey {
    fn verify_server_cert(
        &self,
        key_info: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let (expected, actual) = (self.0, parse_key(key_info)?);
        if actual != expected {
            let mismatch = OtherError(Arc::new(KeyMismatch { expected, actual }));
            return Err(CertificateError::Other(mismatch).into());
        }
        Ok(ServerCertVerified::assertion())
    }

    implement_signature_checks!();
}

/// Accepts any key whose possession the client proves. The node authorizes the key afterwards,
/// against the ledger's current state, and can then name the cause of a refusal.
#[derive(Debug)]
struct AnyClientKey;

impl ClientCertVerifier for AnyClientKey {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key_info: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        parse_key(key_info).map(|_| ClientCertVerified::assertion())
    }

    implement_signature_checks!();
}
