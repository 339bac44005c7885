"""A photo in Base64, in RTF or in a TAR file must lose its position, or the file must be refused.

With --control, the containers are an email and a TAR file with a JPEG.
"""

import base64
import io
import tarfile
from email.message import EmailMessage
from pathlib import Path

from support.client import Environment
from support.clients import Violation, run_scenario, transfer_file

FIXTURE_DIRECTORY = (
    Path(__file__).resolve().parents[3] / "crates/hoska-device/tests/photos/fixtures"
)


def build_email(name: str, media_type: str) -> bytes:
    message, (maintype, subtype) = EmailMessage(), media_type.split("/")
    message.set_content("The shelter")
    content = (FIXTURE_DIRECTORY / name).read_bytes()
    message.add_attachment(content, maintype=maintype, subtype=subtype, filename=name)
    return message.as_bytes()


def build_tar_file(name: str) -> bytes:
    output = io.BytesIO()
    with tarfile.open(fileobj=output, mode="w") as archive:
        archive.add(FIXTURE_DIRECTORY / name, name)
    return output.getvalue()


def build_files() -> dict[str, bytes]:
    photo = (FIXTURE_DIRECTORY / "photo.jpg").read_bytes()
    encoded = base64.b64encode(photo)
    return {
        "survey.json": b'{"photo": "%b"}' % encoded,
        "contact.vcf": b"BEGIN:VCARD\r\nPHOTO;ENCODING=b;TYPE=JPEG:%b\r\nEND:VCARD" % encoded,
        "report.fodt": b"<office:binary-data>%b</office:binary-data>" % encoded,
        "report.rtf": b"{\\rtf1{\\pict\\jpegblip %b}}" % photo.hex().encode(),
        "photo.eml": build_email("photo.heic", "image/heic"),
        "video.eml": build_email("video.mp4", "video/mp4"),
        "photos.tar": build_tar_file("photo.tif"),
    }


def check_documents(environment: Environment, is_control: bool) -> Violation:
    files = build_files()
    if is_control:
        files = {
            "photo.eml": build_email("photo.jpg", "image/jpeg"),
            "photos.tar": build_tar_file("photo.jpg"),
        }
    names = [
        name
        for name, content in files.items()
        if transfer_file(environment, name, content) == content
    ]
    return ("a refusal", f"unchanged files: {', '.join(names)}") if names else None


run_scenario(check_documents)
