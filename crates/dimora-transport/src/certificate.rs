//! The two forms in which TLS carries an Ed25519 key: raw (RFC 7250), or inside an X.509
//! certificate for libraries that know no other form.
//!
//! A certificate is only a container. Its issuer, names, dates and signature decide nothing, since
//! the handshake proves possession of the key and the key is pinned.

use dimora_types::PublicKey;
use rcgen::{CertificateParams, DistinguishedName, DnType, PKCS_ED25519, SignatureAlgorithm};
use rustls::pki_types::CertificateDer;
use rustls::server::ParsedCertificate;
use rustls::{CertificateError, Error};

use crate::tls::HandshakeSigner;

/// The DER prefix of an Ed25519 SubjectPublicKeyInfo (RFC 8410). The 32 key bytes follow it.
const KEY_INFO_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

const NODE_COMMON_NAME: &str = "dimora-node";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum KeyForm {
    Raw,
    Certificate,
}

impl KeyForm {
    pub fn parse_key(self, encoded: &CertificateDer<'_>) -> Result<PublicKey, Error> {
        match self {
            Self::Raw => parse_key_info(encoded),
            Self::Certificate => {
                parse_key_info(&ParsedCertificate::try_from(encoded)?.subject_public_key_info())
            }
        }
    }
}

fn parse_key_info(key_info: &[u8]) -> Result<PublicKey, Error> {
    let key_bytes = key_info
        .strip_prefix(KEY_INFO_PREFIX)
        .and_then(|key| key.try_into().ok());
    key_bytes
        .map(PublicKey)
        .ok_or(CertificateError::BadEncoding.into())
}

pub(crate) fn encode_key_info(key: &PublicKey) -> Vec<u8> {
    [KEY_INFO_PREFIX, &key.0].concat()
}

/// Returns a self-signed certificate that does not expire. It depends only on the key.
pub(crate) fn create_certificate(
    signer: &dyn HandshakeSigner,
) -> Result<CertificateDer<'static>, rcgen::Error> {
    let mut parameters = CertificateParams::new([NODE_COMMON_NAME.to_owned()])?;
    parameters.distinguished_name = DistinguishedName::new();
    (parameters.distinguished_name).push(DnType::CommonName, NODE_COMMON_NAME);
    parameters.serial_number = Some(1.into());
    let key = signer.public_key();
    Ok(parameters.self_signed(&Issuer { signer, key })?.into())
}

struct Issuer<'a> {
    signer: &'a dyn HandshakeSigner,
    key: PublicKey,
}

impl rcgen::PublicKeyData for Issuer<'_> {
    fn der_bytes(&self) -> &[u8] {
        &self.key.0
    }

    fn algorithm(&self) -> &'static SignatureAlgorithm {
        &PKCS_ED25519
    }
}

impl rcgen::SigningKey for Issuer<'_> {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, rcgen::Error> {
        let signature = self.signer.sign_handshake(message);
        Ok(signature.or(Err(rcgen::Error::RemoteKeyError))?.0.to_vec())
    }
}
