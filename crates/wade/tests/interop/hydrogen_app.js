// The whole Hydrogen client, put together from its SDK. It runs in the browser.

import { FeatureSet, Platform, RootViewModel, createNavigation, createRouter } from "hydrogen-view-sdk";

const platform = new Platform({
  container: document.body,
  config: { defaultHomeServer: "" },
  assetPaths: {
    olm: { wasm: "/olm/olm.wasm", wasmBundle: "/olm/olm.js" },
    serviceWorker: "/sw.js",
  },
});
await platform.init();
const navigation = createNavigation();
platform.setNavigation(navigation);
const urlRouter = createRouter({ navigation, history: platform.history });
urlRouter.attach();
const features = await FeatureSet.load(platform.settingsStorage);
const root = new RootViewModel({ platform, urlRouter, navigation, features });
await root.load();
platform.createAndMountRootView(root);
