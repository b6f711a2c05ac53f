"""A company's own certificate authority."""

import subprocess
from pathlib import Path

CONSOLE = "console.localhost"  # Browsers take any such name for loopback.


class Authority:
    def __init__(self, folder: Path) -> None:
        self.folder, self.file = folder, folder / "company.pem"
        self._openssl("req -x509 -out company.pem -subj /CN=Company", self._new_key(folder / "company.key"))

    def issue(self, stem: Path, name: str, days: int = 90) -> None:
        """Writes STEM.pem and STEM.key. With negative days, it has expired."""
        self._openssl(
            f"req -out request -subj /CN=server -addext subjectAltName={name}", self._new_key(stem.with_suffix(".key"))
        )
        self._openssl(
            f"x509 -req -in request -copy_extensions copy -CA company.pem -CAkey company.key -days {days}",
            ["-out", str(stem.with_suffix(".pem"))],
        )

    @staticmethod
    def _new_key(file: Path) -> list[str]:
        return ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-keyout", str(file)]

    def _openssl(self, words: str, more: list[str]) -> None:
        subprocess.run(["openssl", *words.split(), *more], cwd=self.folder, check=True, capture_output=True)
