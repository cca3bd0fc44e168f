import { type ComponentChildren, render } from "preact";
import { Form, textOf } from "../ui/controls";
import { me, signIn, signOut } from "./office";
import "../ui/account.css";
import "./desk.css";

/** Shows a page to one of the staff, once she has signed in. */
export function mountForStaff(title: string, Content: () => ComponentChildren): void {
  const Page = () => (
    <>
      <header class="masthead">
        <h1 class="brand">{me.value ? `${me.value.agency} ${title.toLowerCase()}` : title}</h1>
        {me.value && <button onClick={signOut}>Sign out {me.value.name}</button>}
      </header>
      <main>
        {me.value ? (
          <Content />
        ) : (
          <div class="narrow card">
            <Form verb="Sign in" act={(fields) => signIn(textOf(fields, "token").trim())}>
              <label class="stack tight">
                Your token (staff password)
                <input name="token" type="password" autocomplete="current-password" required />
              </label>
            </Form>
          </div>
        )}
      </main>
    </>
  );
  document.body.replaceChildren();
  render(<Page />, document.body);
}
