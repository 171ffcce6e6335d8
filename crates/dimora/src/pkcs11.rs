//! An Ed25519 key in a PKCS #11 token. Its key file says only where the key is.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result, bail, ensure};
use cryptoki::context::{CInitializeArgs, CInitializeFlags, Pkcs11};
use cryptoki::error::{Error, RvError};
use cryptoki::mechanism::Mechanism;
use cryptoki::mechanism::eddsa::{EddsaParams, EddsaSignatureScheme};
use cryptoki::object::{Attribute, AttributeType, KeyType, ObjectClass, ObjectHandle};
use cryptoki::session::{Session, UserType};
use dimora_client::Signer;
use dimora_types::{Digest, OperatorSignature, PublicKey, SecretKey, Signature};
use serde::Deserialize;

use crate::files::{get_parent_directory, read_key_file, read_text_file, warn_if_exposed};
use crate::token_thread::TokenThread;

/// Paths are relative to the file.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyLocation {
    module: PathBuf,
    token: String,
    label: String,
    pin_file: PathBuf,
}

pub struct TokenSigner {
    public_key: PublicKey,
    thread: TokenThread<Option<Token>>,
}

struct Token {
    location: KeyLocation,
    module: Pkcs11,
    public_key: PublicKey,
    /// With the private key. After an error it is `None`, and the next signature logs in again.
    session: Option<(Session, ObjectHandle)>,
    /// A token locks its PIN after a few failed logins, so this one is not tried again.
    rejected_pin: Option<String>,
}

pub fn is_token_key(path: &Path) -> bool {
    path.extension().is_some_and(|it| it == "pkcs11")
}

/// The key of a bank or an operator.
#[derive(Clone)]
pub enum SigningKey {
    File(SecretKey),
    Token(Arc<TokenSigner>),
}

impl SigningKey {
    /// Waits for a token without a limit, since it may ask a person for approval.
    pub fn read(path: &Path) -> Result<Self> {
        Self::read_with_timeout(path, Duration::MAX)
    }

    /// `timeout` limits the wait for each call to a token.
    pub fn read_with_timeout(path: &Path, timeout: Duration) -> Result<Self> {
        if !is_token_key(path) {
            return read_key_file(path).map(Self::File);
        }
        let signer = TokenSigner::open(path, timeout)
            .with_context(|| format!("cannot use the key {}", path.display()));
        Ok(Self::Token(Arc::new(signer?)))
    }

    pub fn sign_as_operator(&self, message: &Digest) -> io::Result<OperatorSignature> {
        Ok(OperatorSignature {
            public_key: self.public_key(),
            signature: self.sign(&message.0)?,
        })
    }

    /// Returns `None` for a key that cannot leave its token.
    pub fn get_secret(&self) -> Option<&SecretKey> {
        match self {
            Self::File(key) => Some(key),
            Self::Token(_) => None,
        }
    }
}

impl Signer for SigningKey {
    fn public_key(&self) -> PublicKey {
        match self {
            Self::File(key) => key.public_key(),
            Self::Token(token) => token.public_key,
        }
    }

    fn sign(&self, message: &[u8]) -> io::Result<Signature> {
        match self {
            Self::File(key) => Ok(key.sign_bytes(message)),
            Self::Token(token) => token
                .sign_on_thread(message.to_vec())
                .map_err(io::Error::other),
        }
    }
}

/// Generates a key that cannot leave its token, unless the label has one. Returns its public key.
pub fn generate_token_key(path: &Path) -> Result<PublicKey> {
    let (location, module) = load_module(path)?;
    let session = location.open_session(&module, true, &mut None)?;
    let label = Attribute::Label(location.label.clone().into());
    if session
        .find_objects(std::slice::from_ref(&label))?
        .is_empty()
    {
        // The DER form of the object identifier of Ed25519.
        let curve = Attribute::EcParams(vec![6, 3, 43, 101, 112]);
        let public = [
            label.clone(),
            curve,
            Attribute::Token(true),
            Attribute::Verify(true),
        ];
        let private = [
            label,
            Attribute::Token(true),
            Attribute::Private(true),
            Attribute::Sign(true),
            Attribute::Sensitive(true),
            Attribute::Extractable(false),
        ];
        session.generate_key_pair(&Mechanism::EccEdwardsKeyPairGen, &public, &private)?;
    }
    read_public_key(
        &session,
        location.find_key(&session, ObjectClass::PUBLIC_KEY)?,
    )
}

fn load_module(path: &Path) -> Result<(KeyLocation, Pkcs11)> {
    let location = toml::from_str(&read_text_file(path, "key file")?);
    // The full error quotes a line, which could be a secret.
    let mut location: KeyLocation =
        location.map_err(|it| io::Error::other(it.message().to_owned()))?;
    location.pin_file = get_parent_directory(path).join(&location.pin_file);
    let module = Pkcs11::new(get_parent_directory(path).join(&location.module))?;
    initialize_module(&module)?;
    Ok((location, module))
}

fn initialize_module(module: &Pkcs11) -> Result<()> {
    match module.initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK)) {
        Ok(()) | Err(Error::Pkcs11(RvError::CryptokiAlreadyInitialized, _)) => Ok(()),
        Err(error) => Err(error.into()),
    }
}

fn read_public_key(session: &Session, key: ObjectHandle) -> Result<PublicKey> {
    let [Attribute::EcPoint(point)] = &session.get_attributes(key, &[AttributeType::EcPoint])?[..]
    else {
        bail!("the public key has no CKA_EC_POINT");
    };
    // Some tokens wrap the point in a DER octet string.
    let unwrapped = point.strip_prefix(&[4, 32]).filter(|it| it.len() == 32);
    Ok(PublicKey(
        unwrapped
            .unwrap_or(point)
            .try_into()
            .context("the key is not Ed25519")?,
    ))
}

impl KeyLocation {
    fn open_session(
        &self,
        module: &Pkcs11,
        is_writable: bool,
        rejected_pin: &mut Option<String>,
    ) -> Result<Session> {
        let pin = read_text_file(&self.pin_file, "PIN file")?;
        warn_if_exposed(&self.pin_file);
        let pin = pin.trim_end_matches(['\r', '\n']);
        ensure!(
            rejected_pin.as_deref() != Some(pin),
            "the token has rejected the PIN in {}; correct that file",
            self.pin_file.display()
        );
        let mut slots = module.get_slots_with_token()?;
        slots.retain(|slot| {
            module
                .get_token_info(*slot)
                .is_ok_and(|it| it.label() == self.token)
        });
        ensure!(
            slots.len() == 1,
            "{} tokens have the label {:?}",
            slots.len(),
            self.token
        );
        let session = if is_writable {
            module.open_rw_session(slots[0])
        } else {
            module.open_ro_session(slots[0])
        }?;
        match session.login(UserType::User, Some(&pin.into())) {
            Ok(()) | Err(Error::Pkcs11(RvError::UserAlreadyLoggedIn, _)) => Ok(session),
            Err(error @ Error::Pkcs11(RvError::PinIncorrect, _)) => {
                *rejected_pin = Some(pin.to_owned());
                Err(error.into())
            }
            Err(error) => Err(error.into()),
        }
    }

    fn find_key(&self, session: &Session, class: ObjectClass) -> Result<ObjectHandle> {
        let keys = session.find_objects(&[
            Attribute::Class(class),
            Attribute::KeyType(KeyType::EC_EDWARDS),
            Attribute::Label(self.label.clone().into()),
        ])?;
        ensure!(
            keys.len() == 1,
            "{} Ed25519 objects of {class} have the label {:?}",
            keys.len(),
            self.label
        );
        Ok(keys[0])
    }
}

impl TokenSigner {
    fn open(path: &Path, timeout: Duration) -> Result<Self> {
        let (thread, path) = (
            TokenThread::<Option<Token>>::start(timeout)?,
            path.to_owned(),
        );
        let public_key =
            thread.run_call(move |token| Ok(token.insert(Token::open(&path)?).public_key))?;
        Ok(Self { public_key, thread })
    }

    fn sign_on_thread(&self, message: Vec<u8>) -> Result<Signature> {
        self.thread.run_call(move |token| {
            (token.as_mut().expect("the first call has opened it")).sign_in_session(&message)
        })
    }
}

impl Token {
    fn open(path: &Path) -> Result<Self> {
        let (location, module) = load_module(path)?;
        let session = location.open_session(&module, false, &mut None)?;
        let public_key = read_public_key(
            &session,
            location.find_key(&session, ObjectClass::PUBLIC_KEY)?,
        )?;
        let key = location.find_key(&session, ObjectClass::PRIVATE_KEY)?;
        Ok(Self {
            location,
            module,
            public_key,
            session: Some((session, key)),
            rejected_pin: None,
        })
    }

    fn log_in_again(&mut self) -> Result<(Session, ObjectHandle)> {
        // A module can list a token as lost until it is initialized again. It may be finalized already.
        let _ = self.module.clone().finalize();
        initialize_module(&self.module)?;
        let session = (self.location).open_session(&self.module, false, &mut self.rejected_pin)?;
        let public_key = self.location.find_key(&session, ObjectClass::PUBLIC_KEY)?;
        ensure!(
            read_public_key(&session, public_key)? == self.public_key,
            "the label {:?} now has another key; restart to use it",
            self.location.label
        );
        let key = self.location.find_key(&session, ObjectClass::PRIVATE_KEY)?;
        Ok((session, key))
    }

    fn sign_in_session(&mut self, message: &[u8]) -> Result<Signature> {
        let (session, key) = match self.session.take() {
            Some(open_session) => open_session,
            None => self.log_in_again()?,
        };
        let mechanism = Mechanism::Eddsa(EddsaParams::new(EddsaSignatureScheme::Pure));
        let signature = session.sign(&mechanism, key, message)?;
        self.session = Some((session, key));
        Ok(Signature(signature[..].try_into()?))
    }
}
