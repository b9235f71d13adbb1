// An OpenID provider with one client, at which any password is right and everybody is Bob.

const [issuer, redirectUri, secret] = process.argv.slice(2);

import(require.resolve("oidc-provider")).then(({ default: Provider }) => {
  const provider = new Provider(issuer, {
    clients: [{ client_id: "wade", client_secret: secret, redirect_uris: [redirectUri] }],
    pkce: { required: () => true },
    // These are not in the ID token, and must be asked for at the userinfo endpoint.
    claims: { profile: ["name", "preferred_username"] },
    findAccount: (_, sub) => ({
      accountId: sub,
      claims: () => ({ sub, name: "Bob Waterman", preferred_username: "Bob" }),
    }),
  });
  provider.use(async (context, next) => {
    await next();
    // Its pages would fetch a font from the internet.
    context.set("content-security-policy", "default-src 'self' 'unsafe-inline'");
  });
  provider.listen(new URL(issuer).port, "127.0.0.1");
});
