"""The HTML report and its SVG plots. The page is also well-formed XML."""

import json
from xml.etree import ElementTree

from test_bench import run_bench
from test_bench_storm import run_storm

PLOT_NAMES = {
    "boot-times", "boot-timeline", "throughput", "array-reads", "source-bytes", "source-wait",
    "node-bytes", "node-cpu",
}


def list_texts(path, tag):
    return [element.text for element in ElementTree.parse(path).iterfind(f".//{tag}")]


def test_storm_report_is_self_contained_and_plots_every_boot_and_node(directory, tmp_path):
    page_path = tmp_path / "report.html"
    run_storm(directory, "--workload", "loss", "--report", page_path, "--plot-directory", tmp_path)
    assert {path.stem for path in tmp_path.glob("*.svg")} == PLOT_NAMES
    assert len(list_texts(page_path, "{*}svg")) == len(PLOT_NAMES)
    assert "Every byte verified" in list_texts(page_path, "p")
    for reference in ["src=", "href=", "url(", "<script"]:
        assert reference not in page_path.read_text()
    assert "kill-node" in list_texts(tmp_path / "array-reads.svg", "{*}text")
    assert len(list_texts(tmp_path / "boot-timeline.svg", "{*}circle")) == 9
    assert len(list_texts(tmp_path / "node-cpu.svg", "{*}rect/{*}title")) == 3
    bin_titles = list_texts(tmp_path / "boot-times.svg", "{*}rect/{*}title")
    assert sum(int(title.split()[-1]) for title in bin_titles) == 9


def test_merged_report_shows_a_failure_and_keeps_names_as_text(directory):
    markup = "</text><script>&{0}"
    results = run_storm(directory, "--system", "no-cache")
    results["system"] = markup
    results["replay"]["boots"][0]["is_complete"] = False
    results_path, page_path = directory / "results.json", directory / "report.html"
    results_path.write_text(json.dumps(results))
    run_bench("merge", results_path, "--action", markup, 1, "--report", page_path, expected_code=1)
    assert markup in list_texts(page_path, "{*}text")
    assert markup in list_texts(page_path, "h1")[0]
    assert "Verification failed" in list_texts(page_path, "p")
    assert len(list_texts(page_path, "{*}svg")) == 4


def test_report_in_a_missing_directory_is_refused_before_the_storm(directory):
    result = run_bench("storm", "--report", directory / "missing/report.html", expected_code=2)
    assert "--report: Directory does not exist" in result.stderr
