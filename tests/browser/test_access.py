"""Who can read the page's data."""

import urllib.error
import urllib.parse
import urllib.request

import pytest

OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def test_refuses_another_host_name(url):
    request = urllib.request.Request(f"{url}api/status", headers={"Host": "other.invalid"})
    with pytest.raises(urllib.error.HTTPError, match="403"):
        OPENER.open(request)


@pytest.mark.parametrize("path", ["/", "/api/status", f"/{'0' * 32}/api/status"])
def test_refuses_a_request_without_the_token(url, path):
    with pytest.raises(urllib.error.HTTPError, match="404"):
        OPENER.open(urllib.parse.urljoin(url, path))
