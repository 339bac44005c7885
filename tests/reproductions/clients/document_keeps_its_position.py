"""A photo inside a document must arrive without its position, or the file must be refused.

With --control, the photo itself is sent.
"""

import io
import zipfile
from pathlib import Path

from support.client import Environment
from support.clients import Violation, run_scenario, transfer_file

PHOTO_PATH = (
    Path(__file__).resolve().parents[3] / "crates/hoska-device/tests/photos/fixtures/photo.jpg"
)


def check_document(environment: Environment, is_control: bool) -> Violation:
    photo, document = PHOTO_PATH.read_bytes(), io.BytesIO()
    with zipfile.ZipFile(document, "w") as archive:
        archive.writestr("word/media/image1.jpg", photo)
    name, content = ("photo.jpg", photo) if is_control else ("report.docx", document.getvalue())
    if photo in (transfer_file(environment, name, content) or b""):
        return "a refusal, or a photo without its Exif data", "the unchanged photo"
    return None


run_scenario(check_document)
