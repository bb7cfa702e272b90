"""The live page in a real browser. `SCREENSHOT=docs/img/live.png` saves the README's picture."""

import http.client
import os
import subprocess
import time
from contextlib import closing

import pytest
from PIL import Image
from selenium import webdriver
from selenium.webdriver.common.by import By

from clients import good_traffic
from debian import chromium
from fleets import ROOT, TAILCUT, frozen, wait_until
from linear_bundle import Linear, random_pixels
from monitoring import serving_page, watching
from test_drills import asking, picture


class Page:
    def __init__(self, browser):
        self.browser = browser

    def open(self, address: str):
        self.address = address
        self.browser.get(f"http://{address}")

    def texts(self, selector: str) -> list[str]:
        """Read in one step, since the page redraws twice a second."""
        script = "return [...document.querySelectorAll(arguments[0])].map(it => it.textContent)"
        return self.browser.execute_script(script, selector)

    def wait_for(self, selector: str, text=""):
        wait_until(lambda: any(text in it for it in self.texts(selector)), f"{selector} {text}")

    def find(self, selector: str):
        self.wait_for(selector)
        return self.browser.find_element(By.CSS_SELECTOR, selector)

    def check_clean(self):
        """No script failed, and nothing came from elsewhere."""
        assert [it for it in self.browser.get_log("browser") if it["level"] == "SEVERE"] == []
        script = "return performance.getEntriesByType('resource').map(it => new URL(it.name).host)"
        assert set(self.browser.execute_script(script)) == {self.address}


@pytest.fixture
def page():
    options = webdriver.ChromeOptions()
    options.binary_location, driver, env = chromium()
    # The sandbox does not work as root. No name resolves, so the browser cannot call home.
    for flag in ["headless=new", "no-sandbox", "disable-dev-shm-usage", "no-proxy-server"]:
        options.add_argument(f"--{flag}")
    options.add_argument("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    with webdriver.Chrome(options, webdriver.ChromeService(driver, env=env)) as browser:
        view = {"width": 1360, "height": 960, "deviceScaleFactor": 1.5, "mobile": False}
        browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", view)
        yield Page(browser)


def status_of(address: str, path: str, headers: dict, method="POST") -> int:
    with closing(http.client.HTTPConnection(address)) as connection:
        connection.request(method, path, headers=headers)
        return connection.getresponse().status


def test_the_page_follows_a_fleet_and_has_no_controls(start_fleet, images, oracle, page):
    fleet = start_fleet(policy="coded", deadline_ms=4000)
    with watching(fleet) as address:
        page.open(address)
        page.wait_for("#summary", "5 servers on 5 racks")
        with good_traffic(fleet, images, oracle):
            page.wait_for("#exact", "%")
            page.wait_for("#p999", "ms")
            page.wait_for("#tail-chart .line.p999")
            with frozen(fleet.pids("servers")[2]):
                page.wait_for('.server[data-name="server-2"]:not(.healthy)')
            page.wait_for('.server[data-name="server-2"].healthy')

        store = ["--store", fleet.description["store"]]
        subprocess.run([TAILCUT, "deploy", ROOT / "demo/bundles/2", *store], check=True)
        subprocess.run([TAILCUT, "rollout", "start", "2", "--manual", *store], check=True)
        page.wait_for(".steps .now", "canary")
        page.wait_for(".model tr", "fashion v25/5")

        assert page.texts("button, input, [role=button]") == []
        page.check_clean()
        assert status_of(address, "/state", {"Host": "evil.example"}, "GET") == 403
        for node in [address, fleet.http]:
            assert status_of(node, "/controls/freeze/rack-0", {"tailcut-demo": "1"}) == 404


def test_the_page_says_why_queries_are_missed_and_what_to_do(start_fleet, page):
    fleet = start_fleet(deadline_ms=20)
    with watching(fleet) as address, asking(fleet, 1, "/classify", picture(7000, 7000)):
        page.open(address)
        page.wait_for("#missed", "100.00%")
        page.wait_for("#causes b", "decoding")
        page.wait_for("#advice", "send smaller photos")
        page.wait_for("#rest-chart .bar.missed")
        page.check_clean()


def test_the_demo_classifies_a_photo_freezes_a_rack_and_rolls_out(page):
    with serving_page("demo", "--live", "--port=0") as address:
        page.open(address)
        page.wait_for("#summary", "20 servers on 5 racks")

        def upload():
            """The demo has a real 60 ms deadline, so a busy machine may need several tries."""
            page.browser.execute_script("photo.value = ''; result.replaceChildren()")
            page.find("#photo").send_keys(str(ROOT / "demo/photo.jpg"))
            page.wait_for(".answer")
            wait_until(lambda: "waiting…" not in page.texts(".answer small"), "both answers")
            return page.texts(".answer.reconstructed .meter") and page.texts(".answer.exact .meter")

        page.find("#photo")
        wait_until(upload, "the photo to be rebuilt")
        page.wait_for(".answer.reconstructed", "from parity")

        page.find('h3[data-name="rack-1"]').click()
        page.wait_for(".band-label", "rack-1 frozen")
        page.wait_for('.rack:has([data-name="rack-1"]):not(:has(.healthy))')
        page.wait_for('.rack:has([data-name="rack-1"]) .healthy')
        page.wait_for("#rest-chart .bar.reconstructed")

        page.find("#rollout").click()
        page.wait_for(".model", "1 → 2")
        page.check_clean()


def test_the_demo_serves_a_bundle_of_ones_own_with_photos(page, tmp_path):
    bundle = ["--bundle", Linear("FP32", "CHW", "N").write(tmp_path / "bundle")]
    for number, pixels in enumerate(random_pixels(3)):
        Image.fromarray(pixels.transpose(1, 2, 0)).save(tmp_path / f"{number}.jpg")
    with serving_page("demo", "--live", "--port=0", *bundle, "--data", tmp_path) as address:
        page.open(address)
        page.find(".photos .choices button").click()
        page.wait_for(".answer.exact", "the model's own answer")
        page.wait_for("#exact", "%")
        assert len(page.texts(".choices button")) == 3 and page.texts("#shift, #rollout") == []


def test_another_site_cannot_work_the_demos_controls():
    with serving_page("demo", "--live", "--port=0") as address:
        freeze, ours = "/controls/freeze/server-0", {"tailcut-demo": "1"}
        assert status_of(address, freeze, {}) == 403
        assert status_of(address, freeze, ours, "GET") == 403
        assert status_of(address, freeze, {"Origin": "http://evil.example"}, "OPTIONS") == 403
        assert status_of(address, freeze, ours | {"Origin": "http://evil.example"}) == 403
        rebound = {"Host": "evil.example", "Origin": "http://evil.example"}
        assert status_of(address, freeze, ours | rebound) == 403
        assert status_of(address, freeze, ours | {"Origin": f"http://{address}"}) == 200
        assert status_of(address, "/controls/freeze/frontend-0", ours) == 400


@pytest.mark.skipif("SCREENSHOT" not in os.environ, reason="takes a minute; set SCREENSHOT=FILE")
def test_take_a_screenshot(page):
    with serving_page("demo", "--live", "--port=0") as address:
        page.open(address)
        page.find(".choices button").click()
        time.sleep(35)
        page.find('[data-name="server-7"]').click()
        time.sleep(27)
        page.find("#rollout").click()
        time.sleep(4)
        page.find('h3[data-name="rack-3"]').click()
        time.sleep(3)
        page.browser.save_screenshot(os.environ["SCREENSHOT"])
