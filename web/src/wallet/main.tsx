import { mount } from "../ui/page";

mount("wallet", <h1>Wallet</h1>);
