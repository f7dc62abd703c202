"""What PyTorch and pyarrow need from a program that imports only fairfetch."""
