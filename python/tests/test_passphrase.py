"""Encrypted keys and models."""

import pytest
from conftest import create_model, run_command
from zkpot import Bank, InputError, Model, PassphraseError


def is_encrypted(path):
    return path.read_bytes().startswith(b"age-encryption.org")


def test_no_plain_copy_of_an_encrypted_model_is_written(devnet, benchmark, tmp_path):
    path, config = tmp_path / "model.zkm", devnet.allocate_config()
    create_model(benchmark).save(path, passphrase="secret")
    with pytest.raises(PassphraseError, match="parameter passphrase"):
        Model.load(path)
    model = Model.load(path, passphrase="secret")
    model.save(tmp_path / "copy.zkm")
    Bank(config).submit(model)
    (stored,) = config.parent.glob("state/models/*.zkm")
    assert all(map(is_encrypted, [path, tmp_path / "copy.zkm", stored]))

    create_model(benchmark).save(tmp_path / "plain.zkm")
    with pytest.raises(InputError, match="already exists"):
        create_model(benchmark).save(tmp_path / "plain.zkm", passphrase="secret")


def test_bank_opens_an_encrypted_key(devnet, benchmark, tmp_path):
    config = devnet.allocate_config()
    (tmp_path / "passphrase").touch(0o600)
    (tmp_path / "passphrase").write_text("secret")
    run_command("encrypt", config.parent / "bank.key", "--passphrase-file", tmp_path / "passphrase")
    with pytest.raises(PassphraseError, match="wrong passphrase"):
        Bank(config, passphrase="other")
    assert Bank(config, passphrase="secret").submit(create_model(benchmark)).round == 1


def test_a_passphrase_file_encrypts_a_new_model(devnet, benchmark, tmp_path, monkeypatch):
    (tmp_path / "passphrase").touch(0o600)
    (tmp_path / "passphrase").write_text("secret")
    monkeypatch.setenv("ZKPOT_PASSPHRASE_FILE", str(tmp_path / "passphrase"))
    model, config = create_model(benchmark), devnet.allocate_config()
    model.save(tmp_path / "model.zkm")
    Bank(config).register(model)
    (stored,) = config.parent.glob("state/models/*.zkm")
    assert is_encrypted(tmp_path / "model.zkm") and is_encrypted(stored)


def test_the_copies_get_the_passphrase_of_the_bank(devnet, benchmark, tmp_path):
    model, config = create_model(benchmark), devnet.allocate_config()
    model.save(tmp_path / "model.zkm", passphrase="model")
    expected = Bank(config, passphrase="bank").register(model)
    assert Bank(config, passphrase="bank").register(create_model(benchmark)) == expected


def test_an_unneeded_passphrase_file_locks_no_copy(devnet, benchmark, tmp_path, monkeypatch):
    path, config = tmp_path / "model.zkm", devnet.allocate_config()
    create_model(benchmark).save(path)
    (tmp_path / "passphrase").touch(0o600)
    (tmp_path / "passphrase").write_text("secret")
    with monkeypatch.context() as patch:
        patch.setenv("ZKPOT_PASSPHRASE_FILE", str(tmp_path / "passphrase"))
        run_command("model", "register", path, "--config", config)
        expected = Bank(config).register(Model.load(path))
    assert Bank(config).register(Model.load(path)) == expected
