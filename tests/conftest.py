"""The order of all Python tests."""


def pytest_collection_modifyitems(items):
    """Start the slow tests first, so that no worker runs one alone at the end."""
    items.sort(key=lambda item: item.get_closest_marker("slow") is None)
