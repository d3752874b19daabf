//! Encrypted files, and the number of key derivations that they cost.

use std::fs;
use std::path::Path;
use std::time::Instant;

use zkpot_files::{FileFormat, IfExists};
use zkpot_ledger::{SecretKey, Signer};
use zkpot_secrets::{Keyring, Passphrase, SecretDirectory};

fn create_keyring(passphrase: &str) -> Keyring {
    let keyring = Keyring::default();
    keyring.add_passphrase(Passphrase::new(passphrase).unwrap());
    keyring
}

fn write_key(path: &Path) -> SecretKey {
    let key = SecretKey::generate();
    Passphrase::new("correct").unwrap().write_file(&key, path, IfExists::Fail).unwrap();
    key
}

#[test]
fn derives_one_key_per_file_and_passphrase() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("key");
    let key = write_key(&path).get_public_key();
    let failure = format!("{}: wrong passphrase", path.display());
    for (passphrase, expected) in [("correct", Ok(key)), ("other", Err(failure))] {
        let keyring = create_keyring(passphrase);
        let measure_read = || {
            let (start_time, result) = (Instant::now(), keyring.read_file::<SecretKey>(&path));
            let actual = result.map(|key| key.get_public_key()).map_err(|error| error.to_string());
            assert_eq!(actual, expected);
            start_time.elapsed()
        };
        let first_duration = measure_read();
        assert!((0..5).map(|_| measure_read()).min().unwrap() < first_duration / 100);
    }
}

#[test]
fn refuses_a_damaged_or_hostile_file() {
    let directory = tempfile::tempdir().unwrap();
    let (path, keyring) = (directory.path().join("key"), create_keyring("correct"));
    write_key(&path);
    let original = fs::read(&path).unwrap();
    let assert_failure = |bytes: &[u8], expected: &str| {
        fs::write(&path, bytes).unwrap();
        let message = keyring.read_file::<SecretKey>(&path).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    };
    let index = original.windows(4).position(|window| window == b" 18\n").unwrap();
    for work_factor in [" 21", " 63"] {
        let bytes = [&original[..index], work_factor.as_bytes(), &original[index + 3..]].concat();
        assert_failure(&bytes, "exceeds the limit of 2^20");
    }
    (20..original.len()).for_each(|length| assert_failure(&original[..length], "corrupted"));
    let mut flipped = original.clone();
    *flipped.last_mut().unwrap() ^= 1;
    assert_failure(&flipped, "corrupted");
    assert_failure(&[&original[..], &[0; 10_000]].concat(), "exceeds the limit of 1024 bytes");
    #[allow(deprecated, reason = "users have such keys")]
    let recipient = age::x25519::Identity::generate().to_public();
    assert_failure(&age::encrypt(&recipient, b"").unwrap(), "encrypted to an age key");
}

#[test]
fn a_directory_encrypts_its_plain_files_once_there_is_a_passphrase() {
    let root = tempfile::tempdir().unwrap();
    let (path, keyring, key) = (root.path().join("a"), Keyring::default(), SecretKey::generate());
    let directory = SecretDirectory::new(path.clone(), keyring.clone());
    directory.write_file("first", &key).unwrap();
    SecretKey::read_file(&path.join("first")).unwrap();
    keyring.add_passphrase(Passphrase::new("correct").unwrap());
    directory.write_file("second", &key).unwrap();

    let reopened = SecretDirectory::new(path.clone(), create_keyring("correct"));
    for name in ["first", "second"] {
        assert!(fs::read(path.join(name)).unwrap().starts_with(b"age-encryption.org/v1\n"));
        assert_eq!(reopened.read_file::<SecretKey>(name).unwrap().expose_seed(), key.expose_seed());
    }
    let locked = SecretDirectory::new(path.clone(), Keyring::default());
    assert!(locked.write_file("third", &key).unwrap_err().to_string().contains("identity.age"));
    assert!(!path.join("third").exists());
}

#[test]
fn a_directory_encrypts_a_decrypted_identity_once_there_is_a_passphrase_again() {
    let (root, keyring) = (tempfile::tempdir().unwrap(), create_keyring("correct"));
    let open_directory = |keyring| SecretDirectory::new(root.path().to_owned(), keyring);
    open_directory(keyring.clone()).write_file("first", &SecretKey::generate()).unwrap();
    let identity_path = root.path().join(SecretDirectory::IDENTITY_FILE);
    fs::write(&identity_path, &*keyring.read_bytes(&identity_path, 1024).unwrap()).unwrap();
    open_directory(Keyring::default()).read_file::<SecretKey>("first").unwrap();

    open_directory(keyring.clone()).protect_files::<SecretKey>().unwrap();
    assert!(open_directory(Keyring::default()).read_file::<SecretKey>("first").is_err());
    open_directory(keyring).read_file::<SecretKey>("first").unwrap();
}

/// A known issue: the directory has one identity, and another owner's passphrase looks like a wrong one.
#[test]
#[should_panic(expected = "identity.age: wrong passphrase")]
fn two_owners_with_different_passphrases_share_a_directory() {
    let (root, key) = (tempfile::tempdir().unwrap(), SecretKey::generate());
    for name in ["first", "second"] {
        let directory = SecretDirectory::new(root.path().to_owned(), create_keyring(name));
        directory.write_file(name, &key).unwrap_or_else(|error| panic!("{error}"));
        assert_eq!(
            directory.read_file::<SecretKey>(name).unwrap().expose_seed(),
            key.expose_seed()
        );
    }
}

#[test]
fn a_copy_stays_readable_after_its_directory_was_deleted_or_replaced() {
    let (parent, keyring, key) =
        (tempfile::tempdir().unwrap(), create_keyring("correct"), SecretKey::generate());
    let open_directory = |name| SecretDirectory::new(parent.path().join(name), keyring.clone());
    let (directory, other) = (open_directory("models"), open_directory("other"));
    directory.unlock::<SecretKey>().unwrap();
    other.unlock::<SecretKey>().unwrap();
    for is_replaced in [false, true] {
        fs::remove_dir_all(directory.get_path()).unwrap();
        if is_replaced {
            fs::rename(other.get_path(), directory.get_path()).unwrap();
        }
        directory.write_file("copy", &key).unwrap();
        let actual: SecretKey = open_directory("models").read_file("copy").unwrap();
        assert_eq!(actual.get_public_key(), key.get_public_key());
    }
}

#[test]
fn a_running_process_follows_a_change_of_its_passphrase() {
    let parent = tempfile::tempdir().unwrap();
    let [passphrase_path, key_path, first_path, second_path] =
        ["passphrase", "key", "first", "second"].map(|name| parent.path().join(name));
    let write_passphrase = |text: &str| {
        let access = zkpot_files::Access::OwnerOnly;
        zkpot_files::write_atomically(&passphrase_path, text.as_bytes(), access, IfExists::Replace)
            .unwrap();
    };
    write_passphrase("correct");
    let (key, keyring) = (write_key(&key_path), Keyring::new(Some(passphrase_path.clone()), false));
    keyring.read_file::<SecretKey>(&key_path).unwrap();
    let first = SecretDirectory::new(first_path.clone(), keyring.clone());
    first.write_file("before", &key).unwrap();
    let identity_path = first_path.join(SecretDirectory::IDENTITY_FILE);
    let identity = keyring.read_bytes(&identity_path, 1_024).unwrap();
    Passphrase::new("new")
        .unwrap()
        .write_bytes(&identity, &identity_path, IfExists::Replace)
        .unwrap();
    first.write_file("copy", &key).unwrap();
    write_passphrase("new");
    first.with_path(second_path.clone()).write_file("copy", &key).unwrap();
    SecretDirectory::new(first_path.clone(), create_keyring("new"))
        .read_file::<SecretKey>("copy")
        .unwrap();
    // This directory is deleted before the process has read its identity under the newest passphrase.
    write_passphrase("newest");
    fs::remove_dir_all(&first_path).unwrap();
    first.write_file("copy", &key).unwrap();
    for (path, passphrase) in [(first_path, "newest"), (second_path, "new")] {
        SecretDirectory::new(path, create_keyring(passphrase))
            .read_file::<SecretKey>("copy")
            .unwrap();
    }
}
