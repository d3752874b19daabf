//! The vendor's shared library.

use std::env::consts::{ARCH, DLL_SUFFIX};
use std::path::Path;

use cryptoki::context::{CInitializeArgs, CInitializeFlags, Function, Pkcs11};
use cryptoki::error::{Error, Rv, RvError};
use cryptoki::session::Session;

use super::{TokenError, TokenUri};

/// An initialized module.
pub(super) struct Module {
    pub(super) context: Pkcs11,
    /// The same library. `cryptoki` has no `C_Sign` without `C_SignInit`.
    bindings: cryptoki_sys::Pkcs11,
}

#[allow(unsafe_code, reason = "cryptoki cannot log in between C_SignInit and C_Sign")]
impl Module {
    pub(super) fn load(uri: &TokenUri) -> Result<Self, TokenError> {
        let path = match (uri.get_text("module-path")?, uri.get_text("module-name")?) {
            (Some(path), _) => path.to_owned(),
            (None, Some(name)) => find_module_path(name),
            (None, None) => {
                let message = "expected `?module-path=FILE` or `?module-name=NAME`";
                return Err(TokenError::InvalidUri(message.into()));
            }
        };
        Self::load_file(&path).map_err(|cause| TokenError::Module { path, cause })
    }

    fn load_file(path: &str) -> Result<Self, Error> {
        let context = Pkcs11::new(path)?;
        match context.initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK)) {
            Ok(()) | Err(Error::Pkcs11(RvError::CryptokiAlreadyInitialized, _)) => {}
            Err(error) => return Err(error),
        }
        // Other keys may share the module, so it is never finalized, and must never be unloaded.
        std::mem::forget(context.clone());
        // SAFETY: the library is loaded and stays so, hence no initializer or finalizer runs.
        let bindings = unsafe { cryptoki_sys::Pkcs11::new(path) }?;
        Ok(Self { context, bindings })
    }

    /// Ends the operation that `session.sign_init` started. Ed25519 signs only in a single part.
    pub(super) fn finish_signing(
        &self,
        session: &Session,
        message: &[u8],
    ) -> Result<Vec<u8>, Error> {
        let get_function_list = self.bindings.C_GetFunctionList.as_ref();
        let get_function_list =
            get_function_list.map_err(|_| Error::MissingSymbol("C_GetFunctionList"))?;
        let mut list = std::ptr::null_mut();
        // SAFETY: `list` is valid for the write of one pointer.
        Rv::from(unsafe { get_function_list(&mut list) }).into_result(Function::GetFunctionList)?;
        // SAFETY: `list` is null or points to the static table of a module that stays loaded.
        let sign = unsafe { list.as_ref() }.and_then(|list| list.C_Sign);
        let sign = sign.ok_or(Error::NullFunctionPointer)?;
        let (data, data_length) = (message.as_ptr().cast_mut(), message.len().try_into()?);
        let mut signature = vec![0; 64];
        let mut length = signature.len().try_into()?;
        // SAFETY: both buffers have the stated lengths, and `C_Sign` only reads `data`.
        let code = unsafe {
            sign(session.handle(), data, data_length, signature.as_mut_ptr(), &mut length)
        };
        Rv::from(code).into_result(Function::Sign)?;
        signature.truncate(length.try_into()?);
        Ok(signature)
    }
}

/// Searches the distributions' module directories, then leaves the search to the dynamic linker.
fn find_module_path(name: &str) -> String {
    let multiarch_directory = format!("lib/{ARCH}-linux-gnu/pkcs11");
    [&multiarch_directory, "lib64/pkcs11", "lib/pkcs11", "lib/softhsm"]
        .into_iter()
        .flat_map(|directory| {
            ["", "lib"].map(|prefix| format!("/usr/{directory}/{prefix}{name}.so"))
        })
        .find(|path| Path::new(path).exists())
        .unwrap_or_else(|| format!("lib{name}{DLL_SUFFIX}"))
}
