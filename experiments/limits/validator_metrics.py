"""Reads the metrics of a validator on loopback."""

import re
import ssl
import urllib.request

# A validator's certificate is self-signed.
OPENER = urllib.request.build_opener(
    urllib.request.ProxyHandler({}),
    urllib.request.HTTPSHandler(context=ssl._create_unverified_context()),
)


def fetch_metrics(api_url: str) -> dict[str, float]:
    """Returns the values by name without `zkpot_`, or none if the validator does not answer."""
    try:
        text = OPENER.open(f"{api_url}/metrics", timeout=10).read().decode()
    except OSError:
        return {}
    return {name: float(value) for name, value in re.findall(r"^zkpot_(\S+) (\S+)$", text, re.M)}
