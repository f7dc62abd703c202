"""Fills regions for the tests of the Python package."""

import fairfetch


def put(job: fairfetch.Job, content: bytes, name: str = "file") -> str:
    with job.create(name, len(content), "sealed", replace=True) as region:
        region.write(range(region.blocks), content + bytes(-len(content) % fairfetch.BLOCK_SIZE))
        region.seal()
    return name
