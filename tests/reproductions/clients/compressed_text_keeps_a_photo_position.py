"""A photo in Base64 inside a compressed text entry of a ZIP file keeps its position.

With --control, the entry is not compressed.
"""

import base64
import io
import zipfile
from pathlib import Path

from support.client import Environment
from support.clients import Violation, run_scenario, transfer_file

PHOTO = Path(__file__).resolve().parents[3] / "crates/hoska-device/tests/photos/fixtures/photo.jpg"


def check_map_file(environment: Environment, is_control: bool) -> Violation:
    encoded, output = base64.b64encode(PHOTO.read_bytes()), io.BytesIO()
    compression = zipfile.ZIP_STORED if is_control else zipfile.ZIP_DEFLATED
    with zipfile.ZipFile(output, "w", compression) as archive:
        archive.writestr("doc.kml", b'<kml><img src="data:image/jpeg;base64,%b"/></kml>' % encoded)
    is_unchanged = transfer_file(environment, "map.kmz", output.getvalue()) == output.getvalue()
    return ("a refusal", "the unchanged file") if is_unchanged else None


run_scenario(check_map_file)
