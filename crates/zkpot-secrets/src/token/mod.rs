//! An Ed25519 key that stays in a PKCS #11 token. The vendor's module is loaded at run time.

mod module;
mod uri;

use std::fmt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock, Mutex, OnceLock, PoisonError, RwLock};

use cryptoki::context::Pkcs11;
use cryptoki::error::{Error, RvError};
use cryptoki::mechanism::Mechanism;
use cryptoki::mechanism::eddsa::{EddsaParams, EddsaSignatureScheme};
use cryptoki::object::{Attribute, AttributeType, KeyType, ObjectClass, ObjectHandle};
use cryptoki::session::{Session, UserType};
use cryptoki::slot::{Slot, TokenInfo};
use cryptoki::types::AuthPin;
use rayon::{ThreadPool, ThreadPoolBuildError, ThreadPoolBuilder};
use zkpot_files::FileError;
use zkpot_ledger::{Digest, Ed25519, PublicKey, Signature, SignatureScheme};

use self::module::Module;
use self::uri::{TokenUri, strip_file_scheme};
pub(crate) use self::uri::{is_uri, resolve_uri_paths};
use crate::source;

const PIN_CREDENTIAL: &str = "zkpot-pin";
/// The DER header of an octet string of 32 bytes. Some tokens omit it.
const POINT_PREFIX: [u8; 2] = [0x04, 0x20];

/// Whether [`stop_token_calls`] has been called. A background thread holds it while it uses a token.
static IS_STOPPED: RwLock<bool> = RwLock::new(false);
static HAS_REFUSED_PIN: AtomicBool = AtomicBool::new(false);
/// The process that has started the token thread.
static PROCESS_ID: OnceLock<u32> = OnceLock::new();

/// Returns whether this process lacks the token thread, because it is a fork of the one that has it.
fn is_forked_child() -> bool {
    PROCESS_ID.get().is_some_and(|id| *id != std::process::id())
}

/// Waits for the running calls into tokens, and makes later ones fail. A process calls it before its
/// exit, which runs the modules' destructors while other threads may still sign handshakes.
pub fn stop_token_calls() {
    // The parent's thread may have held the lock at the fork.
    if !is_forked_child() {
        *IS_STOPPED.write().unwrap_or_else(PoisonError::into_inner) = true;
    }
}

/// Runs `call` on a thread that never ends. A module may attach destructors to each thread that uses it,
/// which crash if that thread ends during the process's exit.
fn run_on_token_thread<T: Send>(
    call: impl FnOnce() -> Result<T, TokenError> + Send,
) -> Result<T, TokenError> {
    static POOL: LazyLock<Result<ThreadPool, ThreadPoolBuildError>> = LazyLock::new(|| {
        ThreadPoolBuilder::new().num_threads(1).thread_name(|_| "pkcs11".into()).build()
    });
    if is_forked_child() {
        return Err(TokenError::Operation("a forked child cannot use its parent's token".into()));
    }
    PROCESS_ID.get_or_init(std::process::id);
    POOL.as_ref().map_err(|error| TokenError::Operation(error.to_string()))?.install(call)
}

/// Returns whether a token has refused a PIN of this process, so that a restart would repeat it.
pub fn has_refused_pin() -> bool {
    HAS_REFUSED_PIN.load(Ordering::Relaxed)
}

/// Why a token did not sign.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum TokenError {
    #[error("invalid PKCS #11 URI: {0}")]
    InvalidUri(String),
    #[error("cannot load the PKCS #11 module {path}: {cause}")]
    Module { path: String, cause: Error },
    #[error("{match_count} PKCS #11 tokens match the URI, expected 1; the tokens are {labels:?}")]
    TokenCount { match_count: usize, labels: Vec<String> },
    #[error("{match_count} Ed25519 {class} keys in the PKCS #11 token match the URI, expected 1")]
    KeyCount { match_count: usize, class: &'static str },
    #[error("the public and private keys in the PKCS #11 token are not one Ed25519 key pair")]
    KeyMismatch,
    #[error(
        "the PKCS #11 token needs a PIN; supply it with `pin-source` in the URI or the systemd \
         credential {PIN_CREDENTIAL}"
    )]
    NoPin,
    #[error("cannot read the PKCS #11 token's PIN: {0}")]
    PinFile(#[from] FileError),
    #[error("wrong PIN for the PKCS #11 token; it is not tried again")]
    WrongPin,
    #[error("the PKCS #11 token failed: {0}")]
    Operation(String),
    #[error(transparent)]
    Shared(Arc<TokenError>),
}

impl From<Error> for TokenError {
    fn from(error: Error) -> Self {
        Self::Operation(match error {
            Error::Pkcs11(code, function) => format!("C_{function:?} returned {code:?}"),
            error => error.to_string(),
        })
    }
}

/// A key pair in a token. After a failure it opens a new session and logs in again.
pub(crate) struct TokenKey {
    public_key: PublicKey,
    /// A session serves one thread at a time.
    state: Mutex<(Connector, Option<Login>)>,
}

struct Connector {
    module: Module,
    uri: TokenUri,
    pin: Option<AuthPin>,
    /// A token locks itself after a few wrong PINs.
    is_pin_refused: bool,
}

struct Login {
    session: Session,
    private_key: ObjectHandle,
    /// The key has `CKA_ALWAYS_AUTHENTICATE`.
    needs_pin_per_signature: bool,
    public_key: PublicKey,
}

impl TokenKey {
    pub(crate) fn open(uri: &str, may_prompt: bool) -> Result<Self, TokenError> {
        let uri = TokenUri::parse(uri)?;
        run_on_token_thread(|| {
            let module = Module::load(&uri)?;
            let (_, token) = find_token(&module.context, &uri)?;
            let pin = obtain_pin(&uri, &token, may_prompt)?;
            let mut connector = Connector { module, uri, pin, is_pin_refused: false };
            let login = connector.log_in()?;
            Ok(Self { public_key: login.public_key, state: Mutex::new((connector, Some(login))) })
        })
    }

    pub(crate) fn get_public_key(&self) -> PublicKey {
        self.public_key
    }

    pub(crate) fn sign_message(&self, message: &[u8]) -> Result<Signature, TokenError> {
        run_on_token_thread(|| {
            let mut state = self.state.lock().expect("the lock is never held across a panic");
            let is_stopped = IS_STOPPED.read().unwrap_or_else(PoisonError::into_inner);
            if *is_stopped {
                return Err(TokenError::Operation("the process is exiting".into()));
            }
            let (connector, login) = &mut *state;
            if let Some(Ok(signature)) =
                login.as_ref().map(|login| connector.sign_message(login, message))
            {
                return Ok(signature);
            }
            *login = None;
            let new_login = connector.log_in()?;
            if new_login.public_key != self.public_key {
                return Err(TokenError::Operation("it now holds another key".into()));
            }
            connector.sign_message(login.insert(new_login), message)
        })
    }
}

impl Drop for TokenKey {
    fn drop(&mut self) {
        if is_forked_child() {
            // The session is the parent's.
            let state = self.state.get_mut().unwrap_or_else(PoisonError::into_inner);
            return std::mem::forget(state.1.take());
        }
        let _ = run_on_token_thread(|| {
            let is_stopped = IS_STOPPED.read().unwrap_or_else(PoisonError::into_inner);
            // Closing the session is a call into the token.
            let login = self.state.get_mut().unwrap_or_else(PoisonError::into_inner).1.take();
            if *is_stopped {
                std::mem::forget(login);
            }
            Ok(())
        });
    }
}

impl fmt::Debug for TokenKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("TokenKey").field(&self.public_key).finish()
    }
}

impl Connector {
    fn log_in(&mut self) -> Result<Login, TokenError> {
        if self.is_pin_refused {
            return Err(TokenError::WrongPin);
        }
        let (slot, token) = find_token(&self.module.context, &self.uri)?;
        let session = self.module.context.open_ro_session(slot)?;
        if token.login_required() {
            self.send_pin(&session, UserType::User)?;
        }
        let login = Login::new(session, &self.uri)?;
        // No hash of the ledger has this value, so the signature is good for nothing else.
        let digest = Digest([0; 32]);
        if !Ed25519.is_valid(&digest, &login.public_key, &self.sign_message(&login, &digest.0)?) {
            return Err(TokenError::KeyMismatch);
        }
        Ok(login)
    }

    fn send_pin(&mut self, session: &Session, user_type: UserType) -> Result<(), TokenError> {
        match session.login(user_type, self.pin.as_ref()) {
            Ok(()) | Err(Error::Pkcs11(RvError::UserAlreadyLoggedIn, _)) => Ok(()),
            Err(Error::Pkcs11(RvError::PinIncorrect | RvError::PinLenRange, _)) => {
                self.is_pin_refused = true;
                HAS_REFUSED_PIN.store(true, Ordering::Relaxed);
                Err(TokenError::WrongPin)
            }
            Err(error) => Err(error.into()),
        }
    }

    fn sign_message(&mut self, login: &Login, message: &[u8]) -> Result<Signature, TokenError> {
        let Login { session, private_key, .. } = login;
        let mechanism = Mechanism::Eddsa(EddsaParams::new(EddsaSignatureScheme::Pure));
        let signature = if login.needs_pin_per_signature {
            session.sign_init(&mechanism, *private_key)?;
            self.send_pin(session, UserType::ContextSpecific)?;
            self.module.finish_signing(session, message)?
        } else {
            session.sign(&mechanism, *private_key, message)?
        };
        signature.try_into().map(Signature).map_err(|_| TokenError::KeyMismatch)
    }
}

impl Login {
    fn new(session: Session, uri: &TokenUri) -> Result<Self, TokenError> {
        let label = uri.get_bytes("object").map(|label| Attribute::Label(label.to_vec()));
        let id = uri.get_bytes("id").map(|id| Attribute::Id(id.to_vec()));
        let mut filter: Vec<_> = label.into_iter().chain(id).collect();
        let private_key = find_key(&session, ObjectClass::PRIVATE_KEY, "private", &filter)?;
        // The two objects of a key pair share their id, but not always their label.
        let ids = session.get_attributes(private_key, &[AttributeType::Id])?;
        if matches!(&ids[..], [Attribute::Id(id)] if !id.is_empty()) {
            filter = ids;
        }
        let public_object = find_key(&session, ObjectClass::PUBLIC_KEY, "public", &filter)?;
        let points = session.get_attributes(public_object, &[AttributeType::EcPoint])?;
        let [Attribute::EcPoint(point)] = &points[..] else { return Err(TokenError::KeyMismatch) };
        let public_key = match point.split_last_chunk() {
            Some((prefix, key)) if prefix.is_empty() || prefix == POINT_PREFIX => PublicKey(*key),
            _ => return Err(TokenError::KeyMismatch),
        };
        let flags = session.get_attributes(private_key, &[AttributeType::AlwaysAuthenticate])?;
        let needs_pin_per_signature = matches!(flags[..], [Attribute::AlwaysAuthenticate(true)]);
        Ok(Self { session, private_key, needs_pin_per_signature, public_key })
    }
}

fn find_token(module: &Pkcs11, uri: &TokenUri) -> Result<(Slot, TokenInfo), TokenError> {
    let slots = module.get_slots_with_token()?.into_iter();
    let tokens = slots.filter_map(|slot| Some((slot, module.get_token_info(slot).ok()?)));
    let mut tokens: Vec<_> = tokens.filter(|(_, token)| token.token_initialized()).collect();
    let labels = tokens.iter().map(|(_, token)| token.label().to_owned()).collect();
    let library = module.get_library_info()?;
    let version = library.library_version();
    let is_library_allowed = uri.allows_library_version(version.major(), version.minor())?
        && uri.allows_value("library-manufacturer", library.manufacturer_id())
        && uri.allows_value("library-description", library.library_description());
    tokens.retain(|(slot, token)| {
        is_library_allowed
            && uri.allows_value("token", token.label())
            && uri.allows_value("manufacturer", token.manufacturer_id())
            && uri.allows_value("model", token.model())
            && uri.allows_value("serial", token.serial_number())
            && uri.allows_value("slot-id", &slot.id().to_string())
            && module.get_slot_info(*slot).is_ok_and(|slot| {
                uri.allows_value("slot-description", slot.slot_description())
                    && uri.allows_value("slot-manufacturer", slot.manufacturer_id())
            })
    });
    match tokens.len() {
        1 => Ok(tokens.remove(0)),
        match_count => Err(TokenError::TokenCount { match_count, labels }),
    }
}

fn find_key(
    session: &Session,
    class: ObjectClass,
    class_name: &'static str,
    filter: &[Attribute],
) -> Result<ObjectHandle, TokenError> {
    let kind = [Attribute::Class(class), Attribute::KeyType(KeyType::EC_EDWARDS)];
    match session.find_objects(&[&kind, filter].concat())?[..] {
        [handle] => Ok(handle),
        ref handles => Err(TokenError::KeyCount { match_count: handles.len(), class: class_name }),
    }
}

/// Returns `None` for a token that needs no PIN, or has its own keypad.
fn obtain_pin(
    uri: &TokenUri,
    token: &TokenInfo,
    may_prompt: bool,
) -> Result<Option<AuthPin>, TokenError> {
    if let Some(pin) = uri.get_text("pin-value")? {
        return Ok(Some(pin.into()));
    }
    let path = uri.get_text("pin-source")?.map(strip_file_scheme).map(PathBuf::from);
    if let Some(path) = path.or_else(|| source::find_credential(PIN_CREDENTIAL)) {
        return Ok(Some(source::read_secret_file(&path)?));
    }
    if !token.login_required() || token.protected_authentication_path() {
        return Ok(None);
    }
    let prompt = || source::prompt_secret(&format!("PIN for token {:?}", token.label()));
    may_prompt.then(prompt).flatten().map(Some).ok_or(TokenError::NoPin)
}
